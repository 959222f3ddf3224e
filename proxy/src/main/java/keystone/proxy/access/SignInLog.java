package keystone.proxy.access;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * Audits one loop's sign-ins. HTTP signs in with each request, so of like ones within a minute only
 * the 1st, 10th, 100th and so on are written.
 */
public final class SignInLog {
  private static final int MAX_REMEMBERED = 10_000;

  private record Outcome(Identity identity, String host, @Nullable String refusal) {}

  private final Map<Outcome, Long> counts = new HashMap<>();
  private long minute;

  public void admitted(Identity identity, String host, long nowMillis) {
    if (!identity.equals(Identity.ANONYMOUS)) {
      note(new Outcome(identity, host, null), nowMillis);
    }
  }

  public void refused(Identity claimed, String host, KeystoneException reason, long nowMillis) {
    note(new Outcome(claimed, host, reason.getMessage()), nowMillis);
  }

  private void note(Outcome outcome, long nowMillis) {
    if (minute != TimeUnit.MILLISECONDS.toMinutes(nowMillis) || counts.size() == MAX_REMEMBERED) {
      minute = TimeUnit.MILLISECONDS.toMinutes(nowMillis);
      counts.clear();
    }
    long count = counts.merge(outcome, 1L, Long::sum);
    if (Math.log10((double) count) % 1 == 0) {
      Audit.line(outcome.refusal == null ? "signIn" : "refusedSignIn", outcome.identity)
          .addKeyValue("client", outcome.host)
          .addKeyValue("count", count)
          .log(
              "{}",
              Audit.oneLine(
                  outcome.identity
                      + (outcome.refusal == null ? " signed in" : " was refused")
                      + " from "
                      + outcome.host
                      + (outcome.refusal == null ? "" : ": " + outcome.refusal)));
    }
  }
}
