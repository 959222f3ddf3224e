package keystone.bench.command;

import keystone.bench.load.Login;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag that says who a benchmark is to servers that it did not start. */
final class SignIn {
  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "With --attach, an administrator, whose password is in KEYSTONE_PASSWORD.")
  @Nullable String user;

  Login login() {
    return user == null ? Login.NONE : Login.fromEnvironment(user);
  }
}
