//! Posts each event to a URL, with a signature in the format of Standard Webhooks.

use std::collections::HashMap;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::header::{CONTENT_TYPE, DATE, HeaderMap, RETRY_AFTER};
use reqwest::{Client, StatusCode, Url, redirect};
use serde::Deserialize;

use super::destination::DeliveryError;
use super::event::EventBody;
use super::rate_limiter::RateLimiter;
use super::tls::build_tls_config;
use crate::config::read_secret;

const DEFAULT_TIMEOUT_MS: u32 = 10_000;
const DEFAULT_CONCURRENCY: u16 = 64;
const MIN_SECRET_BYTES: usize = 24;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    url: String,
    secret_file: Option<PathBuf>,
    token_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    timeout_ms: Option<NonZeroU32>,
    concurrency: Option<NonZeroU16>,
}

pub type RateLimiters = HashMap<Url, Arc<RateLimiter>>;

pub struct Webhook {
    client: Client,
    url: Url,
    signing_key: Option<hmac::Key>,
    bearer_token: Option<String>,
    pub concurrency: usize,
    pub timeout: Duration,
    pub rate_limiter: Arc<RateLimiter>,
}

fn read_signing_key(path: &Path) -> anyhow::Result<hmac::Key> {
    let text = read_secret("webhook.secret_file", path)?;
    let secret = STANDARD.decode(text.strip_prefix("whsec_").unwrap_or(&text)).unwrap_or_default();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "webhook.secret_file must hold at least {MIN_SECRET_BYTES} bytes in base64, as from `openssl rand -base64 32`"
    );
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

impl Webhook {
    pub fn new(config: &WebhookConfig, limiters: &mut RateLimiters) -> anyhow::Result<Webhook> {
        let url = Url::parse(&config.url).context("webhook.url is invalid")?;
        ensure!(matches!(url.scheme(), "http" | "https"), "webhook.url must start with http:// or https://");
        ensure!(url.scheme() == "https" || config.ca_file.is_none(), "webhook.ca_file needs a url with https://");
        let timeout = Duration::from_millis(config.timeout_ms.map_or(DEFAULT_TIMEOUT_MS, NonZeroU32::get).into());
        let client = Client::builder()
            .use_preconfigured_tls(build_tls_config(config.ca_file.as_deref())?)
            .timeout(timeout)
            .connect_timeout(timeout / 2)
            // A redirect can turn the request into a `GET`, whose success would acknowledge an undelivered event.
            .redirect(redirect::Policy::none())
            .user_agent(concat!("latchdb-connect/", env!("CARGO_PKG_VERSION")));
        Ok(Webhook {
            client: client.build()?,
            rate_limiter: limiters.entry(url.clone()).or_default().clone(),
            url,
            signing_key: config.secret_file.as_deref().map(read_signing_key).transpose()?,
            bearer_token: config
                .token_file
                .as_deref()
                .map(|path| read_secret("webhook.token_file", path))
                .transpose()?,
            concurrency: config.concurrency.map_or(DEFAULT_CONCURRENCY, NonZeroU16::get).into(),
            timeout,
        })
    }

    pub async fn post_event(&self, body: &EventBody<'_>) -> Result<(), DeliveryError> {
        let (event_id, payload) = (body.event_id, body.encode_json());
        let mut request = self
            .client
            .post(self.url.clone())
            .header(CONTENT_TYPE, "application/json")
            .header("Idempotency-Key", event_id);
        if let Some(token) = &self.bearer_token {
            request = request.bearer_auth(token);
        }
        if let Some(key) = &self.signing_key {
            let timestamp = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let signature = hmac::sign(key, &[format!("{event_id}.{timestamp}.").as_bytes(), &payload].concat());
            request = (request.header("webhook-id", event_id).header("webhook-timestamp", timestamp))
                .header("webhook-signature", format!("v1,{}", STANDARD.encode(signature)));
        }
        // The URL may contain a secret, so errors omit it.
        let response = request.body(payload).send().await;
        let mut response = response.map_err(|error| DeliveryError::Unreachable(error.without_url().into()))?;
        // A connection is reused only once its response has been read.
        while let Ok(Some(_)) = response.chunk().await {}
        let status = response.status();
        if status.is_success() {
            return Ok(());
        }
        let (error, retry_after) = (anyhow!("the webhook replied {status}"), parse_retry_after(response.headers()));
        Err(match status {
            StatusCode::TOO_MANY_REQUESTS => DeliveryError::Throttled { error, retry_after },
            StatusCode::SERVICE_UNAVAILABLE if retry_after.is_some() => DeliveryError::Throttled { error, retry_after },
            _ => DeliveryError::Rejected(error),
        })
    }
}

/// The header has seconds or a date. A date counts from the response's `Date`, because the clocks may differ.
fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let get_text = |name| Some(headers.get(name)?.to_str().ok()?.trim());
    let parse_date = |name| httpdate::parse_http_date(get_text(name)?).ok();
    match get_text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => parse_date(RETRY_AFTER)?.duration_since(parse_date(DATE).unwrap_or_else(SystemTime::now)).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_has_seconds_or_a_date() {
        for (text, expected_ms) in [
            ("120", Some(120_000)),
            ("0.5", Some(500)),
            ("Sun, 06 Nov 1994 08:49:37 GMT", Some(7000)),
            ("Sun, 06 Nov 1994 08:49:00 GMT", None),
            ("-1", None),
            ("inf", None),
            ("soon", None),
        ] {
            let headers = [(RETRY_AFTER, text), (DATE, "Sun, 06 Nov 1994 08:49:30 GMT")];
            let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap())));
            assert_eq!(parse_retry_after(&headers), expected_ms.map(Duration::from_millis), "{text}");
        }
    }
}
