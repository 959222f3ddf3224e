# A cutoff of 1987 in milliseconds expired an edge of 1999 in seconds

**Found by** a tester of the fixes (a model).

**How it showed.** `setRetention` for 40 years refused a type with such an edge. A first `expireBefore` of the same age deleted the edge.

**Cause.** Retentions and cutoffs each had a rule for the unit that a number appears to have. Only the retention's had learnt about times before 2001.

**Fix.** `NumberCutoff` owns the rule. Retentions, cutoffs and the search beyond the sample all ask it.

**Cost.** Numbers that are no times are refused a little more often: under a cutoff of 500 billion, from 500 million up and not from a billion.

**Limit.** A bare cutoff shows its unit only by its size. One in milliseconds before mid-January 1972 still passes for seconds. Refusing those
beyond 2096 would stop programs that expire everything with 9999999999, and would still miss those before mid-February 1970, which are real times in
seconds. `RetentionFitTest` has a case of each, as expected to fail.

**Test.** Four new cases in `RetentionFitTest`, which failed without the fix. Two have the edge beyond the sample, and one has milliseconds
under a cutoff in microseconds.
