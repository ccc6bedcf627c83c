# The simulator's check of a resend excused a forwarded one (K55)

- **Found by** a review of the simulator's history.
- **Symptom:** after any disk loss during a request, `acknowledged_single_copy` counted the disks of removed replicas for a forwarded update.
- **Cause:** the origin can confirm an update before a removal that the forwarder learns of before it replies.
- **Fix:** a forwarder answers `UNKNOWN` if it has learned of a removal since it sent the update, so the check has no such exception now.
  It still counts a lost disk that the acknowledging replica cannot know of, since no replica can prevent a loss that precedes its reply by an instant.
