# nginx withheld the events of an HTTP feed

- **Found by** an independent tester (a model).
- **Symptom:** a prize did not arrive within 60 s.
- **Cause:** by default, nginx forwards a response only when a buffer is full.
- **Fix:** the response has `X-Accel-Buffering: no`.
- **Tests:** `deployment/feed_is_buffered_by_nginx`.
