# Two sources with one consumer each lost half of the messages

**Found by** an independent tester (a model).

**Symptom.** Of 2,000 acknowledged messages, each source had applied 1,000.

**Cause.** The broker divides the messages among the subscribers of a consumer or group. Only sinks were checked for that.

**Fix.** A file is rejected if two sources share a server, a queue and a consumer or group.

**Tests.** `connectors/sources_with_one_consumer_divide_messages`.
