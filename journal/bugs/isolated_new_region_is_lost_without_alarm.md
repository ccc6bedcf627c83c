# A new region that had never reached the others was lost without an alarm

- **Found** by an independent tester (a model).
- **Symptom:** an added region acknowledged 100 wins behind a partition, and was declared destroyed. No `logs_lost` followed, and a yes became `NEVER`.
- **Cause:** the other regions knew no stream of it that could get a lossy `Close`.
- **Fix:** a region refuses updates until it has a counted stream, which another region must have admitted.
- **Cost:** an added region accepts its first update a round trip to another region later.
- **Test:** the script of this name.
