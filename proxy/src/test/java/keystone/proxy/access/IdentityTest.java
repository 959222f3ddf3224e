package keystone.proxy.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Set;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class IdentityTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("proxy");

  @Test
  void anImpersonationEndsWithTheTokenOfWhoeverSignedIn() {
    Identity.Token token =
        new Identity.Token(
            new TokenSource("corp", "", "", "", "", "", ""),
            Set.of(),
            Set.of(),
            loop.epochMillis() + 1_000);
    Identity ana =
        new Identity(
            "ana", "care", new Identity.Impersonation(new Identity("corp/app", "apps", token)));
    ana.requireUnexpired(loop);

    simulation.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(() -> ana.requireUnexpired(loop)).hasMessage("The token has expired");
  }
}
