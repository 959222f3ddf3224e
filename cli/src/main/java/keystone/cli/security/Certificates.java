package keystone.cli.security;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.wire.netty.Security;

/**
 * Makes a cluster's certificates, with the JDK's keytool. The authority's key is thrown away, so
 * nobody can ever sign another.
 */
public final class Certificates {
  static final int DEFAULT_DAYS = 3650;
  private static final String PASSWORD_VARIABLE = "KEYSTONE_STORE_PASSWORD";

  private final Path folder;
  private final int days;
  private final List<String> hosts;
  private final String password = UUID.randomUUID().toString();

  /** Without hosts, there is none for proxies to show to clients. */
  Certificates(Path folder, int days, List<String> hosts) {
    this.folder = folder;
    this.days = days;
    this.hosts = hosts;
  }

  /** Makes those for the ports between processes. The folder appears whole or not at all. */
  public static void makeInner(Path folder)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path unfinished = folder.resolveSibling(folder.getFileName() + "-" + UUID.randomUUID());
    new Certificates(unfinished, DEFAULT_DAYS, List.of()).make();
    Files.move(unfinished, folder);
  }

  void make() throws IOException, InterruptedException, GeneralSecurityException {
    if (Files.exists(folder)) {
      throw new CommandFailure(folder + " exists already; certificates are never overwritten");
    }
    String names = hosts.stream().map(Certificates::nameOf).collect(joining(",", "san=", ""));
    Files.createDirectories(requireNonNull(folder.toAbsolutePath().getParent()));
    Files.createDirectory(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path storeFile = folder.resolve("unfinished.p12");
    try {
      generate(
          storeFile, "authority", "-ext", "bc:critical=ca:true", "-ext", "ku:critical=keyCertSign");
      generate(storeFile, "process", "-signer", "authority", "-ext", "eku=serverAuth,clientAuth");
      if (!hosts.isEmpty()) {
        generate(
            storeFile, "proxy", "-signer", "authority", "-ext", "eku=serverAuth", "-ext", names);
      }
      KeyStore store = KeyStore.getInstance(storeFile.toFile(), password.toCharArray());
      writePem(
          Security.AUTHORITY_FILE, "CERTIFICATE", store.getCertificate("authority").getEncoded());
      writePair(store, "process", Security.CERTIFICATE_FILE, Security.KEY_FILE);
      if (!hosts.isEmpty()) {
        writePair(store, "proxy", Security.BOLT_CERTIFICATE_FILE, Security.BOLT_KEY_FILE);
      }
    } finally {
      Files.deleteIfExists(storeFile);
    }
  }

  /** They are valid from yesterday, for machines whose clocks are behind. */
  private void generate(Path storeFile, String alias, String... options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                alias,
                "-dname",
                "CN=Keystone " + alias,
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-startdate",
                "-1d",
                "-validity",
                String.valueOf(days + 1),
                "-keystore",
                storeFile.toAbsolutePath().toString(),
                "-storepass:env",
                PASSWORD_VARIABLE));
    command.addAll(List.of(options));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(PASSWORD_VARIABLE, password);
    Process keytool = builder.start();
    String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (keytool.waitFor() != 0) {
      throw new CommandFailure("keytool failed: " + output.strip());
    }
  }

  private static String nameOf(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return "ip:" + host;
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new BadFlags("--proxy-hosts takes host names and addresses, unlike '" + host + "'");
    }
    return "dns:" + host;
  }

  private void writePair(KeyStore store, String alias, String certificateFile, String keyFile)
      throws IOException, GeneralSecurityException {
    writePem(certificateFile, "CERTIFICATE", store.getCertificate(alias).getEncoded());
    writePem(keyFile, "PRIVATE KEY", store.getKey(alias, password.toCharArray()).getEncoded());
  }

  private void writePem(String name, String kind, byte[] der) throws IOException {
    Path file =
        Files.createFile(
            folder.resolve(name),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    Files.writeString(
        file, "-----BEGIN " + kind + "-----\n" + body + "\n-----END " + kind + "-----\n");
  }
}
