package keystone.query.fulltext;

import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.Automaton;
import org.jspecify.annotations.Nullable;

/** Wildcards or a regular expression. Lucene's own queries would each build a large table. */
final class PatternQuery extends Query {
  final String field;

  /** Deterministic. */
  final Automaton words;

  PatternQuery(String field, Automaton words) {
    this.field = field;
    this.words = words;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return field + ":<pattern>";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PatternQuery same
        && field.equals(same.field)
        && words.equals(same.words);
  }

  @Override
  public int hashCode() {
    return words.hashCode();
  }
}
