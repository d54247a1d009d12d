package dev.twinlane.host;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Makes a cluster's certificates: {@code ca.crt}, and for each name a {@code .crt} and a {@code
 * .key}. The authority's own key is thrown away, so nobody can add a name later.
 */
public final class Certificates {
  /** Validity starts this far back, so that a machine whose clock is behind can still connect. */
  private static final Duration BACKDATED = Duration.ofDays(365);

  private static final Duration LIFETIME = Duration.ofDays(3650);

  private final X500Name authority;
  private final ContentSigner signer;

  private Certificates(int clusterId, KeyPair keys) throws OperatorCreationException {
    authority = new X500Name("CN=Twinlane cluster " + clusterId);
    signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
  }

  /** Writes an authority's certificate, and a certificate and a private key for each name. */
  public static void generate(Path directory, int clusterId, Collection<String> names)
      throws IOException {
    Files.createDirectories(directory);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair authorityKeys = generator.generateKeyPair();
      Certificates issuer = new Certificates(clusterId, authorityKeys);
      byte[] root = issuer.issue(issuer.authority, authorityKeys.getPublic());
      write(directory.resolve(Identity.AUTHORITY_FILE), "CERTIFICATE", root, "rw-r--r--");
      for (String name : names) {
        KeyPair keys = generator.generateKeyPair();
        byte[] certificate = issuer.issue(new X500Name("CN=" + name), keys.getPublic());
        write(Identity.certificateFile(directory, name), "CERTIFICATE", certificate, "rw-r--r--");
        write(
            Identity.keyFile(directory, name),
            "PRIVATE KEY",
            keys.getPrivate().getEncoded(),
            "rw-------");
      }
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("this JDK cannot make P-256 certificates", e);
    }
  }

  private byte[] issue(X500Name subject, PublicKey key) throws IOException {
    boolean isAuthority = subject.equals(authority);
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            authority,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATED)),
            Date.from(now.plus(LIFETIME)),
            subject,
            key)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(
            Extension.keyUsage,
            true,
            new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
        .build(signer)
        .getEncoded();
  }

  private static void write(Path file, String label, byte[] der, String permissions)
      throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    Files.writeString(
        file,
        "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n",
        StandardOpenOption.SYNC);
  }
}
