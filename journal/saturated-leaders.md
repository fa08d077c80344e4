# Saturated shard leaders

## Question for many machines

Do one-core leaders with 21 controllers and 30 relays still make pairs late at `--scale 0.75`, in overload, or in a failover?
One machine cannot say. Its leaders have one controller, and frames cost it a tenth as much.
