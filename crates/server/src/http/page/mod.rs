//! The status page. Its files are static and public; its scripts read the API with the viewer's access token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// With Trusted Types required and no policy allowed, the browser refuses to parse any string as HTML or script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, the content type and the content of each file.
const FILES: [(&str, &str, &str); 13] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/page/api.js", JAVASCRIPT, include_str!("api.js")),
    ("/page/bytes.js", JAVASCRIPT, include_str!("bytes.js")),
    ("/page/charts.js", JAVASCRIPT, include_str!("charts.js")),
    ("/page/dom.js", JAVASCRIPT, include_str!("dom.js")),
    ("/page/feeds.js", JAVASCRIPT, include_str!("feeds.js")),
    ("/page/format.js", JAVASCRIPT, include_str!("format.js")),
    ("/page/key.js", JAVASCRIPT, include_str!("key.js")),
    ("/page/main.js", JAVASCRIPT, include_str!("main.js")),
    ("/page/replicas.js", JAVASCRIPT, include_str!("replicas.js")),
    ("/page/sealing.js", JAVASCRIPT, include_str!("sealing.js")),
];

pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers =
            [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
        router.route(path, get(async move || (headers, content)))
    })
}
