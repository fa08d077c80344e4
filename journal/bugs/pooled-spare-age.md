# Default executions ignored the age of a spare

A developer's lead, and independently the find of a model that tested error bars on a real cluster.

**Symptom.** Under `reserve-after-herald`, a Bell pair behind 40 gates on another link scattered 5.3 times its binomial error. On the virtual clock, 8 of 44 random lines had over twice the modelled shot correlation, and one 239 times.

**Cause.** The model let a spare's age vary by one generation time. A link keeps a spare to the end of its window and then replaces it, so the age is a sawtooth of the gate's start time.
Any jitter moves it across the whole window. The lead blamed memory loss, which only supplied the jitter.

**Fix.** The deviation of the age is half of the window, on all hops at once. A lone gate without failing swaps is limited by the local time before it, so a Bell circuit keeps its 3 executions on `reference`.

I wanted a uniform age and independent hops, which need far fewer executions. But a `delay` that ends with the window reached 0.54 of the bound on one hop, 0.51 on two and 0.38 on four.

**Cost.** Most programs reach a tenth of the bound or less. On `reference` with that policy and four processors, a GHZ state of 16 qubits has 28 executions instead of 3, and 20 layers on 8 qubits have 103 instead of 9.

**Test.** `test_executions_cover_the_ages_of_pooled_pairs`.
