package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificatesTest {
  @TempDir Path directory;

  @Test
  void eachNamesItsAuthoritysKeyAsRfc5280Demands() throws Exception {
    Certificates.generate(directory, 7, List.of("first")).saveKey(directory);
    Certificates.open(directory, 7).issue("later", directory, directory);

    SubjectKeyIdentifier authority =
        SubjectKeyIdentifier.fromExtensions(extensions(CertificateFiles.AUTHORITY));
    assertThat(authority).isNotNull();
    for (String name : List.of("first", "later")) {
      assertThat(AuthorityKeyIdentifier.fromExtensions(extensions(name)))
          .isEqualTo(new AuthorityKeyIdentifier(authority.getKeyIdentifier()));
    }
  }

  private Extensions extensions(String name) throws CertificateEncodingException {
    return new JcaX509CertificateHolder(CertificateFiles.read(directory, name)).getExtensions();
  }
}
