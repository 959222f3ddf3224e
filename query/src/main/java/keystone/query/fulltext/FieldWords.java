package keystone.query.fulltext;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import keystone.cypher.function.Pace;
import keystone.model.search.TermSet;
import keystone.query.execution.Execution;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.SmallFloat;

/** The words that a query's documents have in one field. Both are numbered from 0. */
final class FieldWords {
  private static final BM25Similarity BM25 = new BM25Similarity();
  private static final int BYTES_PER_DISTINCT_WORD = 32;

  private final BytesRefHash numbers = new BytesRefHash();
  private final IntArrayList documentCounts = new IntArrayList();

  /** Each document's, in order of number, with repeats. */
  private final IntArrayList words = new IntArrayList();

  private final IntArrayList starts = IntArrayList.of(0);
  private int documentsWithWords;
  private long distinctBytes;
  private final Pace pace;

  FieldWords(Pace pace) {
    this.pace = pace;
  }

  /** Takes a word's number, and how often a document has it. */
  interface WordScore {
    float of(int word, int count);
  }

  /** Adds a word of the document in hand. */
  void add(byte[] word, int length) {
    int number = numbers.add(new BytesRef(word, 0, length));
    if (number >= 0) {
      documentCounts.add(0);
      distinctBytes += BYTES_PER_DISTINCT_WORD + length;
    }
    words.add(number >= 0 ? number : -number - 1);
  }

  /** Ends the document in hand. One that is not kept leaves no trace in any score. */
  void endDocument(boolean kept) {
    int start = starts.topInt();
    if (!kept) {
      words.size(start);
      return;
    }
    Arrays.sort(words.elements(), start, words.size());
    for (int at = start; at < words.size(); at++) {
      documentCounts.elements()[words.getInt(at)] +=
          at == start || words.getInt(at) != words.getInt(at - 1) ? 1 : 0;
    }
    documentsWithWords += words.size() > start ? 1 : 0;
    starts.add(words.size());
  }

  long memoryBytes() {
    return distinctBytes + 2L * Integer.BYTES * (words.size() + starts.size());
  }

  /** The numbers of those of some words that a document has. */
  int[] among(TermSet wanted, Execution execution) {
    IntStream found =
        wanted instanceof TermSet.Exact(byte[] only)
            ? IntStream.of(numbers.find(new BytesRef(only)))
            : IntStream.range(0, numbers.size())
                .filter(number -> {
                  execution.checkpointAt(number);
                  byte[] word = word(number).bytes;
                  return wanted.match(word, word.length) == TermSet.MATCH;
                });
    return found.filter(number -> number >= 0 && documentsWith(number) > 0).toArray();
  }

  /** In an array of its own. */
  BytesRef word(int number) {
    return BytesRef.deepCopyOf(numbers.get(number, new BytesRef()));
  }

  int documentsWith(int word) {
    return documentCounts.getInt(word);
  }

  /** The sum over a document's distinct words of the scores that are not NaN, or NaN if none is. */
  float sum(int document, WordScore score) {
    pace.spend(1L + starts.getInt(document + 1) - starts.getInt(document));
    double sum = Double.NaN;
    for (int at = starts.getInt(document), end = starts.getInt(document + 1), next;
        at < end;
        at = next) {
      next = at + 1;
      while (next < end && words.getInt(next) == words.getInt(at)) {
        next++;
      }
      sum = Scoring.plus(sum, score.of(words.getInt(at), next - at));
    }
    return (float) sum;
  }

  /** A document's length, as Lucene rounds it. */
  long normOf(int document) {
    return SmallFloat.intToByte4(starts.getInt(document + 1) - starts.getInt(document));
  }

  /**
   * BM25 for words that so many documents have.
   *
   * @param population about how many elements of the graph have the field
   */
  SimScorer scorer(float boost, long population, int... documents) {
    long count = Math.max(population, documentsWithWords);
    long length = Math.max(count, Math.round((double) words.size() / documentsWithWords * count));
    return BM25.scorer(
        boost,
        new CollectionStatistics("", count, count, length, length),
        IntStream.of(documents)
            .mapToObj(each -> new TermStatistics(new BytesRef(), each, each))
            .toArray(TermStatistics[]::new));
  }
}
