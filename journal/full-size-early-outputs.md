# Early outputs, heals and bursts at full size

## The question

On 70 machines, early outputs shortened prizes, and smaller repair windows kept acknowledgements fast during a heal. Those regions have 14 replicas, so a delta reaches a third as many, and fewer hosts are slow.

- What are the p99 of prizes and seals on 200 machines, alternately with 0.5.0?
- Do heals, 3 million updates a second and a burst of 6 million refuse anything that they should not?
- Is `survives = "region"` slower than in 0.5.0, as one run on 70 machines suggests?
