package keystone.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** Makes a failed write end the command. A {@link PrintWriter} alone would hide it. */
public final class StandardOutput extends OutputStream {
  private final OutputStream target;

  /** Some of what the command printed is lost. */
  public static final class Lost extends CommandFailure {
    private static final long serialVersionUID = 1;

    private Lost(IOException cause) {
      super(
          "cannot write to standard output: "
              + cause.getMessage()
              + ". What the command had done until then is not undone",
          cause);
    }
  }

  private StandardOutput(OutputStream target) {
    this.target = target;
  }

  /** The target must neither buffer nor swallow errors, as {@code System.out} does. */
  public static PrintWriter over(OutputStream target) {
    return new PrintWriter(new StandardOutput(target), true, StandardCharsets.UTF_8);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    try {
      target.write(bytes, offset, length);
    } catch (IOException e) {
      throw new Lost(e);
    }
  }
}
