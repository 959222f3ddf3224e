package keystone.blob.s3;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.utils.Lazy;

/**
 * One of the AWS SDK's providers of credentials. Each is used only when it is named: the SDK's
 * default chain would try them all, and so call a metadata service that nobody asked for.
 */
public enum CredentialSource {
  /** {@code AWS_ACCESS_KEY_ID}, {@code AWS_SECRET_ACCESS_KEY} and {@code AWS_SESSION_TOKEN}. */
  ENVIRONMENT,
  /** A profile in the AWS tools' own files, which may name a role or a program. */
  PROFILE,
  /** The role in {@code AWS_ROLE_ARN}, for the token in {@code AWS_WEB_IDENTITY_TOKEN_FILE}. */
  WEB_IDENTITY,
  /** The service that {@code AWS_CONTAINER_CREDENTIALS_FULL_URI}, or its relative form, names. */
  CONTAINER,
  /** The machine's role, from its metadata service. */
  INSTANCE;

  /**
   * Reaches for nothing until the first request.
   *
   * @param profile for {@link #PROFILE}, or null for the one that the AWS tools would take
   */
  public Credentials open(String region, @Nullable String profile) {
    Lazy<AwsCredentialsProvider> provider = new Lazy<>(() -> provider(region, profile));
    return new Credentials(() -> keysOf(provider.getValue().resolveCredentials()));
  }

  private AwsCredentialsProvider provider(String region, @Nullable String profile) {
    return switch (this) {
      case ENVIRONMENT -> EnvironmentVariableCredentialsProvider.create();
      case PROFILE -> profileProvider(region, profile);
      case WEB_IDENTITY ->
          StsWebIdentityTokenFileCredentialsProvider.builder()
              .stsClient(tokenService(region))
              .build();
      case CONTAINER -> ContainerCredentialsProvider.create();
      case INSTANCE -> InstanceProfileCredentialsProvider.create();
    };
  }

  private static AwsCredentialsProvider profileProvider(String region, @Nullable String profile) {
    // For a profile with a role, the SDK makes its own client of the token service. Only this
    // setting keeps that from asking a metadata service for its region.
    if (SdkSystemSetting.AWS_REGION.getStringValue().isEmpty()) {
      System.setProperty(SdkSystemSetting.AWS_REGION.property(), region);
    }
    return ProfileCredentialsProvider.builder()
        .profileFile(ProfileFileSupplier.defaultSupplier())
        .profileName(profile)
        .build();
  }

  /** Without a region and a mode, the SDK would ask a metadata service for them. */
  private static StsClient tokenService(String region) {
    return StsClient.builder()
        .httpClientBuilder(UrlConnectionHttpClient.builder())
        .region(Region.of(region))
        .defaultsMode(DefaultsMode.STANDARD)
        .credentialsProvider(AnonymousCredentialsProvider.create())
        .build();
  }

  private static Keys keysOf(AwsCredentials given) {
    return given instanceof AwsSessionCredentials session
        ? new Keys(
            session.accessKeyId(),
            session.secretAccessKey(),
            session.sessionToken(),
            session.expirationTime().map(Instant::toEpochMilli).orElse(Keys.NEVER))
        : new Keys(given.accessKeyId(), given.secretAccessKey());
  }
}
