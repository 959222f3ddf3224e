package keystone.proxy.attempt;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;

/** What a read asks. It is encoded, since the executor uses its columns again. */
record Question(ByteBuffer encodedSpec, ByteBuffer encodedInput) {
  Question(ReadSpec spec, ReadInput input) {
    this(encode(spec::write), encode(input::write));
  }

  ReadSpec spec() {
    return ReadSpec.read(decoder(encodedSpec));
  }

  ReadInput input() {
    return ReadInput.read(decoder(encodedInput));
  }

  int sizeBytes() {
    return encodedSpec.remaining() + encodedInput.remaining();
  }

  static ByteBuffer encode(Consumer<ByteWriter> contents) {
    ByteWriter out = new ByteWriter();
    out.writeLevel(Level.NEWEST);
    contents.accept(out);
    return ByteBuffer.wrap(out.toArray());
  }

  /** Reads what {@link #encode} has made. */
  static ByteReader decoder(ByteBuffer encoded) {
    ByteReader in = new ByteReader(encoded.array(), encoded.arrayOffset(), encoded.remaining());
    in.readLevel("a kept read");
    return in;
  }
}
