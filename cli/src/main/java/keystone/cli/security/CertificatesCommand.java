package keystone.cli.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Makes {@link Certificates} in a folder. */
@Command(
    name = "certificates",
    description = "Make the certificates for a cluster's processes, and for its clients' TLS.")
public final class CertificatesCommand implements Callable<Integer> {
  private static final int MAX_DAYS = 36_500;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "A new folder, which only its owner can read.")
  private Path folder;

  @Option(
      names = "--days",
      paramLabel = "N",
      defaultValue = "" + Certificates.DEFAULT_DAYS,
      description = "How long they are valid. Default: ${DEFAULT-VALUE}.")
  private int days;

  @Option(
      names = "--proxy-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The names or addresses that clients connect to. Turns on TLS for them too.")
  private List<String> hosts = new ArrayList<>();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (days < 1 || days > MAX_DAYS) {
      throw new BadFlags("--days must be from 1 to " + MAX_DAYS);
    }
    new Certificates(folder, days, hosts).make();
    spec.commandLine()
        .getOut()
        .println(
            "Made certificates in "
                + folder
                + ". Give every process and command --tls with a copy.");
    return 0;
  }
}
