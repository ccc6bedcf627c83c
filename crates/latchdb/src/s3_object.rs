//! File arguments of the form `s3://bucket/key`. The `AWS_*` environment variables configure the client.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, MultipartUpload, ObjectStoreExt, RetryConfig};
use tokio::runtime::{Builder, Runtime};

const MIN_PART_BYTES: u64 = 8 << 20;
/// The limit of S3.
const MAX_PART_COUNT: u64 = 10_000;
const CONCURRENT_PART_COUNT: usize = 4;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct S3Object {
    url: String,
    store: AmazonS3,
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
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        let store = AmazonS3Builder::from_env()
            // The default timeout of 30 s covers a whole download, so it would limit the size of a backup.
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "24h")
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), "2m")
            .with_bucket_name(bucket)
            .with_retry(retry)
            .build()?;
        Ok(Some(S3Object {
            url: url.to_owned(),
            store,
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

    /// The object appears only once it is complete.
    pub fn upload_file(&self, file: &File) -> anyhow::Result<()> {
        let context = || format!("cannot upload {:?}", self.url);
        let mut upload = self.runtime.block_on(self.store.put_multipart(&self.key)).with_context(context)?;
        let result = (self.runtime.block_on(upload_parts(upload.as_mut(), file)))
            .and_then(|()| self.require_absence())
            .and_then(|()| self.runtime.block_on(upload.complete()).map_err(flatten_error));
        if result.is_err()
            && let Err(error) = self.runtime.block_on(upload.abort())
        {
            eprintln!("warning: the parts of the incomplete upload are not deleted: {error}");
        }
        result.map(drop).with_context(context)
    }

    pub fn download_object(&self, output: &mut File) -> anyhow::Result<()> {
        self.runtime.block_on(async {
            let mut chunks = self.store.get(&self.key).await.map_err(flatten_error)?.into_stream();
            while let Some(chunk) = chunks.try_next().await.map_err(flatten_error)? {
                output.write_all(&chunk)?;
            }
            Ok(())
        })
    }
}

/// The message of `error` already includes those of its sources.
fn flatten_error(error: object_store::Error) -> anyhow::Error {
    anyhow!("{error}")
}

async fn upload_parts(upload: &mut dyn MultipartUpload, file: &File) -> anyhow::Result<()> {
    let file_bytes = file.metadata()?.len();
    let part_bytes = MIN_PART_BYTES.max(file_bytes.div_ceil(MAX_PART_COUNT));
    let requests = (0..file_bytes.div_ceil(part_bytes)).map(|_| {
        let mut part = Vec::new();
        let request = file.take(part_bytes).read_to_end(&mut part).map(|_| upload.put_part(part.into()));
        async { request?.await.map_err(flatten_error) }
    });
    stream::iter(requests).buffered(CONCURRENT_PART_COUNT).try_collect().await
}
