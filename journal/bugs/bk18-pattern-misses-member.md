# The pattern maker-*? missed maker-12

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** That strategy bought 5,000 shares under a limit of 100.

**Cause.** Commons IO's `wildcardMatch` misreads a `?` after a `*`. Groups, the fleet's selections and publishers'
rights all used it.

**Fix.** All three use `NamePatterns`. A regular expression would be shorter, but can backtrack for years over many
stars, on a log node.

**Test.** `NamePatternsTest` compares it with regular expressions on 20,000 drawn pairs.

**Cost.** Such a pattern now takes in the strategies that it missed, at the next change of the groups.
