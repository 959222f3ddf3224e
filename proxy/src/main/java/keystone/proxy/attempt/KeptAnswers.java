package keystone.proxy.attempt;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.ForwardingRead;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that one statement's reads gave, as far as there is room. A flush or a race of replies
 * reorders rows, and a result can show that. So a replay that is given the same rows gets them in
 * the same chunks, as storage might have sent them (I6).
 */
final class KeptAnswers {
  private static final int OVERHEAD_BYTES = 192;

  /** For each time that it was asked, the encoded chunks. */
  private final Map<Question, List<List<ByteBuffer>>> answers = new HashMap<>(0);

  private final Map<Question, Iterator<List<ByteBuffer>>> unrepeated = new HashMap<>(0);
  private long roomBytes;

  KeptAnswers(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  long roomBytes() {
    return roomBytes;
  }

  /** The same read, whose chunks are kept. */
  Read keep(ReadSpec spec, ReadInput input, Read read) {
    if (roomBytes <= 0 || hasNoOrder(spec, input)) {
      return read;
    }
    Question question = new Question(spec, input);
    if (!tryToFit(question.sizeBytes())) {
      return read;
    }
    List<ByteBuffer> chunks = new ArrayList<>(1);
    answers.computeIfAbsent(question, _ -> new ArrayList<>(1)).add(chunks);
    return new WatchedRead(read) {
      @Override
      void taken(@Nullable Rows chunk) {
        if (chunk != null && chunk.size() > 0 && roomBytes > 0) {
          ByteBuffer encoded = Question.encode(chunk::write);
          if (tryToFit(encoded.remaining())) {
            chunks.add(encoded);
          }
        }
      }
    };
  }

  /** Comes before each replay of the statement. */
  void rewind() {
    unrepeated.clear();
  }

  /** A replay's read, which begins with the kept chunks if it has their rows. */
  Read repeat(ReadSpec spec, ReadInput input, Read read, LongSupplier salts) {
    if (answers.isEmpty() || hasNoOrder(spec, input)) {
      return read;
    }
    Question question = new Question(spec, input);
    List<List<ByteBuffer>> all = answers.get(question);
    if (all == null) {
      return read;
    }
    Iterator<List<ByteBuffer>> left = unrepeated.computeIfAbsent(question, _ -> all.iterator());
    return left.hasNext()
        ? new Repeated(read, left.next(), new RowDigest(spec, salts.getAsLong()))
        : read;
  }

  private static boolean hasNoOrder(ReadSpec spec, ReadInput input) {
    return spec instanceof ReadSpec.Fetch && input.size() == 1;
  }

  /** Nothing fits after something has not, so what is kept of an answer has no gap. */
  private boolean tryToFit(int bytes) {
    roomBytes -= bytes + OVERHEAD_BYTES;
    return roomBytes >= 0;
  }

  private static final class Repeated extends ForwardingRead {
    private final List<ByteBuffer> kept;
    private final RowDigest before;
    private @Nullable ArrayDeque<Rows> first;

    Repeated(Read read, List<ByteBuffer> kept, RowDigest empty) {
      super(read);
      this.kept = kept;
      this.before = empty;
    }

    @Override
    public @Nullable Rows next() {
      if (first == null) {
        first = new ArrayDeque<>(firstChunks());
      }
      return first.isEmpty() ? source.next() : first.remove();
    }

    private List<Rows> firstChunks() {
      List<Rows> old = kept.stream().map(Question::decoder).map(Rows::read).toList();
      old.forEach(before::add);
      RowDigest now = before.another();
      List<Rows> fresh = new ArrayList<>();
      now.addFrom(source, before.rows(), fresh::add);
      return now.isSameAs(before) ? old : fresh;
    }
  }
}
