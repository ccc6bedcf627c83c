# An intact disk counted as rolled back, which raised `logs_lost`

- **Found** by an independent tester (a model).
- **Symptom:** with one replica stopped, the two other disks were replaced in turn. Nothing was lost, but `logs_lost` followed.
- **Cause:** if no holder's log has a committed batch, a restarted mirror counted as one of the two that have lost it. Here the two other holders visibly had new logs.
- **Fix:** the mirror draws no such conclusion if both other holders have new log IDs. Their records of copies decide whether the stream has a loss.
- **Tests:** the script of this name. The model of closing in `crates/stream/tests/model` runs the changed rule.
