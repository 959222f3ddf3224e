# The fixes for width, on 96 machines

[The last run](wide-tail.md) led to changes in pacing, relays, benching and admission. The simulator likes them, but it has only a model of the noise.

## The questions

1. With everything on, is `churn` served at 38,400 a second with no refusal, and at which rate does 50 ms hold?
2. Are healthy nodes still benched, or leaders replaced?
3. How many packets and syncs does it take now?
4. Do index builds and moves end within 20 s?
5. How much of the tail goes when clients favour the least busy proxy, as the official drivers do?
