# Compact object headers let the compiler zero the start of a copied array

**How it showed.** It never did in Keystone. Reading about the JDK's known faults led to JDK-8380060: with compact headers, an array's data
starts at byte 12, and C2 copies the first four bytes by a load that it may fold to zero if the source is itself a fresh copy.
`jvm/common.options` turned those headers on for every process. A checksum that is taken after such a copy would not notice.

**Reproducing it.** `Arrays.copyOf(TEXT.getBytes(UTF_8), 20)` in a hot method, on Temurin 25.0.3 with `-Xbatch`. The first attempts used texts of
4 to 20 characters and found nothing, and so did one of 100. With 36 characters, 55,295 of 200,000 copies began with zeros. Without the flag,
none did. So whether a line is hit depends on lengths and on inlining, and no search of the sources could clear Keystone.

| Option | Verdict |
|---|---|
| Keep the flag, since the servers' lower `FreqInlineSize` hid the fault in the patterns that were tried | That is luck, and `export` and `user` run without it |
| Accept only a JDK with the fix | No backport to 25 was found |
| Turn the flag off | Chosen |

**Cost.** Each object is four bytes larger before alignment. [The cost of the fixes](../cost-of-fixes-0.3.1.md) has the measurements.

**Test.** `CompilerOptionsTest.aCopyOfACopyKeepsItsFirstBytes` failed with the flag, and passes without.

**Not checked.** Whether any line of Keystone or its libraries was ever affected, and other CPUs than x86-64.
