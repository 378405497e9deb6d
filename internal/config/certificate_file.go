package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/identity"
)

// CertificateFileName is the file of a data directory that has the server's certificate.
const CertificateFileName = "server.certificate"

// LoadCertificate returns the certificate of server in its data directory, or nil if that has no such file.
func LoadCertificate(directory string, network identity.NetworkID, server identity.PeerID) (*admission.Certificate, error) {
	file, err := os.Open(filepath.Join(directory, CertificateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	certificate, err := admission.ReadCertificate(file, network, server)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return certificate, nil
}

// SaveCertificate replaces the certificate of a data directory atomically, since a running server reads it.
func SaveCertificate(directory string, certificate *admission.Certificate) error {
	path := filepath.Join(directory, CertificateFileName)
	encode := func(certificate *admission.Certificate) ([]byte, error) {
		text, err := certificate.MarshalText()
		return append(text, '\n'), err
	}
	if err := saveFile(path+".new", encode, certificate); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncFile(path)
}
