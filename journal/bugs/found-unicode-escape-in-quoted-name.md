# An escape in a quoted name stayed six characters

**Found by** independent testing of the clients (a model).

**How it showed.** ``MERGE (h:`H\u00e4ndler`)`` made a second vertex beside the one labelled `Händler`.

**Cause.** Neo4j replaces Unicode escapes in the whole text before it is parsed. Keystone did so only in strings.

**Fix.** They are replaced in a quoted name too, after it has been lexed, so that an escaped backtick cannot end the name. As in Neo4j, two
backslashes start no escape.

**Cost.** A name that was stored with such an escape as its text must now be written with `\u005C` for its backslash.

**Test.** "A quoted name may spell a letter as an escape" in `known-answers.txt`, which failed before.
