//! File arguments of the form `s3://bucket/key`. The `AWS_*` environment variables configure the client.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{
    ClientOptions, GetOptions, GetRange, HeaderMap, HeaderValue, MultipartId, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::{Builder, Runtime};

use crate::transfer_progress::TransferProgress;

const MIN_PART_BYTES: u64 = 8 << 20;
/// The limit of S3.
const MAX_PART_COUNT: u64 = 10_000;
const CONCURRENT_PART_COUNT: usize = 4;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// High enough for `RETRY_TIMEOUT` to end the retries.
const MAX_RETRY_COUNT: usize = 1000;
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// The default of 30 s covers a whole download, so it would limit the size of a backup.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

pub struct S3Object {
    url: String,
    store: AmazonS3,
    /// Sends `If-None-Match: *`, which `object_store` has no option for in the completion of an upload.
    completion_store: AmazonS3,
    key: object_store::path::Path,
    runtime: Runtime,
}

impl S3Object {
    /// Returns `None` if `argument` is not an S3 URL. As in the AWS tools, the key is not percent-encoded.
    pub fn parse_argument(argument: &Path) -> anyhow::Result<Option<S3Object>> {
        let url = argument.to_str().unwrap_or_default();
        let Some(location) = url.strip_prefix("s3://") else { return Ok(None) };
        let (bucket, key) = location.split_once('/').unwrap_or_default();
        ensure!(
            !bucket.is_empty() && !key.is_empty() && !key.ends_with('/'),
            "{url:?} names no object: expected s3://bucket/key"
        );
        let key = object_store::path::Path::parse(key).with_context(|| format!("{url:?} has an invalid key"))?;
        let retry =
            RetryConfig { retry_timeout: RETRY_TIMEOUT, max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        let options = read_client_options().with_timeout(REQUEST_TIMEOUT).with_read_timeout(READ_TIMEOUT);
        let store = builder.clone().with_client_options(options.clone()).build()?;
        let mut headers = HeaderMap::new();
        if builder.get_config_value(&AmazonS3ConfigKey::ConditionalPut).as_deref() != Some("disabled") {
            headers.insert("if-none-match", HeaderValue::from_static("*"));
        }
        // The requests for credentials must not have that header.
        let builder = builder.with_credentials(store.credentials().clone());
        Ok(Some(S3Object {
            url: url.to_owned(),
            store,
            completion_store: builder.with_client_options(options.with_default_headers(headers)).build()?,
            key,
            runtime: Builder::new_current_thread().enable_all().build()?,
        }))
    }

    pub fn require_absence(&self) -> anyhow::Result<()> {
        match self.runtime.block_on(self.store.head(&self.key)) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            Ok(_) => bail!("{:?} exists, and is not overwritten", self.url),
            Err(error) => bail!("cannot check whether {:?} exists: {error}", self.url),
        }
    }

    /// Returns the size of each object whose key is this one, a slash and a name, by that name.
    pub fn list_children(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(Some(&self.key))).map_err(flatten_error);
        let objects = listing.with_context(|| format!("cannot list {:?}", self.url))?.objects;
        Ok(objects.iter().filter_map(|object| Some((object.location.filename()?.to_owned(), object.size))).collect())
    }

    /// The object appears only once it is complete. Of simultaneous uploads, the server completes only one.
    pub fn upload_file(&self, file: &File) -> anyhow::Result<()> {
        let context = || format!("cannot upload {:?}", self.url);
        let upload_id = self.runtime.block_on(self.store.create_multipart(&self.key)).with_context(context)?;
        let result = self.runtime.block_on(self.upload_parts(&upload_id, file)).and_then(|parts| {
            // Some servers ignore the condition of the completion.
            self.require_absence()?;
            let completion = self.completion_store.complete_multipart(&self.key, &upload_id, parts);
            self.runtime.block_on(completion).map_err(|error| match self.runtime.block_on(self.store.head(&self.key)) {
                Ok(_) => anyhow!("the object exists, but may be that of another backup: {error}"),
                Err(_) => flatten_error(error),
            })
        });
        if result.is_err()
            && let Err(error) = self.runtime.block_on(self.store.abort_multipart(&self.key, &upload_id))
        {
            eprintln!("warning: the parts of the incomplete upload are not deleted: {error}");
        }
        result.map(drop).with_context(context)
    }

    async fn upload_parts(&self, upload_id: &MultipartId, file: &File) -> anyhow::Result<Vec<PartId>> {
        let file_bytes = file.metadata()?.len();
        let part_bytes = MIN_PART_BYTES.max(file_bytes.div_ceil(MAX_PART_COUNT));
        let progress = &TransferProgress::start("uploaded", Some(file_bytes))?;
        let requests = (0..file_bytes.div_ceil(part_bytes) as usize).map(|index| {
            let mut part = Vec::new();
            let request = (file.take(part_bytes).read_to_end(&mut part))
                .map(|byte_count| (byte_count, self.store.put_part(&self.key, upload_id, index, part.into())));
            async {
                let (byte_count, upload) = request?;
                upload.await.map_err(flatten_error).inspect(|_| progress.bar.inc(byte_count as u64))
            }
        });
        stream::iter(requests).buffered(CONCURRENT_PART_COUNT).try_collect().await
    }

    /// The retries of `object_store` end `RETRY_TIMEOUT` after the start of a request, so each request that has delivered
    /// bytes before its failure is followed by one for the rest of the same object.
    pub fn download_object(&self, output: &mut File) -> anyhow::Result<()> {
        let progress = TransferProgress::start("downloaded", None)?;
        self.runtime.block_on(async {
            let (mut options, mut offset) = (GetOptions::default(), 0);
            loop {
                let response = self.store.get_opts(&self.key, options.clone()).await.map_err(flatten_error)?;
                let (first_offset, object_bytes) = (offset, response.meta.size);
                options.if_match = response.meta.e_tag.clone();
                let mut chunks = response.into_stream();
                loop {
                    match chunks.try_next().await {
                        Ok(Some(chunk)) => {
                            output.write_all(&chunk)?;
                            offset += chunk.len() as u64;
                            progress.bar.set_position(offset);
                        }
                        Ok(None) => return Ok(()),
                        Err(_) if offset == object_bytes => return Ok(()),
                        Err(_) if offset > first_offset && options.if_match.is_some() => break,
                        Err(error) => return Err(flatten_error(error)),
                    }
                }
                options.range = Some(GetRange::Offset(offset));
            }
        })
    }
}

/// Returns the HTTP options of the environment. `AmazonS3Builder` reads them too, but does not expose them.
fn read_client_options() -> ClientOptions {
    std::env::vars_os().fold(ClientOptions::new(), |options, (name, value)| {
        let key = name.to_str().filter(|name| name.starts_with("AWS_")).map(|name| name.to_ascii_lowercase().parse());
        match (key, value.to_str()) {
            (Some(Ok(AmazonS3ConfigKey::Client(key))), Some(value)) => options.with_config(key, value),
            _ => options,
        }
    })
}

/// The message of `error` already includes those of its sources.
fn flatten_error(error: object_store::Error) -> anyhow::Error {
    anyhow!("{error}")
}
